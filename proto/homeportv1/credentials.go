package homeportv1

import (
	"slices"
	"strings"
)

// credentialCursor begins the cursor of a list of credentials. The rest is the first name of its page.
const credentialCursor = "from:"

// From returns the name at which the page begins.
func (q *ListCredentialsRequest) From() string {
	return strings.TrimPrefix(q.GetCursor(), credentialCursor)
}

// HasSoundCursor reports whether the cursor is empty, or could be the next of such a list.
func (q *ListCredentialsRequest) HasSoundCursor() bool {
	return q.GetCursor() == "" || strings.HasPrefix(q.GetCursor(), credentialCursor)
}

// Page cuts a list down to what was asked for. One that is a page already stays as it is; release 0.3.0 gives all.
func (q *ListCredentialsRequest) Page(list *ListCredentialsResponse) *ListCredentialsResponse {
	unwanted := func(c *Credential) bool { return c.Name < q.From() || q.GetName() != "" && c.Name != q.GetName() }
	page := &ListCredentialsResponse{Items: slices.DeleteFunc(slices.Clone(list.GetItems()), unwanted), Next: list.GetNext()}
	if limit := int(q.GetLimit()); limit > 0 && len(page.Items) > limit {
		page.Items, page.Next = page.Items[:limit], credentialCursor+page.Items[limit].Name
	}
	return page
}
