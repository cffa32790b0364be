package homeportv1

// MarkBody copies the mark of an unconfirmed response into its body, for callers who are given only that.
func (r *Response) MarkBody() {
	if !r.Unconfirmed {
		return
	}
	switch body := r.Body.(type) {
	case *Response_Error:
		body.Error = body.Error.CloneVT() // Many responses may share one refusal.
		body.Error.Unconfirmed = true
	case *Response_Get:
		body.Get.Unconfirmed = true
	case *Response_GetMany:
		body.GetMany.Unconfirmed = true
	case *Response_List:
		body.List.Unconfirmed = true
	case *Response_ReadLog:
		body.ReadLog.Unconfirmed = true
	case *Response_Digest:
		body.Digest.Unconfirmed = true
	case *Response_Tenant:
		body.Tenant.Unconfirmed = true
	case *Response_ListTenants:
		for _, tenant := range body.ListTenants.Items {
			tenant.Unconfirmed = true
		}
	case *Response_Changes:
		body.Changes.Unconfirmed = true
		body.Changes.CaughtUp = false
	}
}
