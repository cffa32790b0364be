package homeportv1

// PlainName reports whether a text has only the characters A-Za-z0-9._:- which need no escaping anywhere. A tenant's
// name must be plain. A record's key need not be, from feature level 4 on.
func PlainName(text string) bool {
	for i := range len(text) {
		if !plain[text[i]] {
			return false
		}
	}
	return true
}

var plain = func() (allowed [256]bool) {
	for _, c := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._:-" {
		allowed[c] = true
	}
	return allowed
}()
