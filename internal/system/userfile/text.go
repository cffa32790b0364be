package userfile

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Text returns the UTF-8 in a file as people save it: perhaps gzipped, perhaps with a byte order mark.
// It names the other usual wrappings, which a parser would blame on the first character.
func Text(file io.Reader) (io.Reader, error) {
	const byteOrder = "\xef\xbb\xbf"
	text := bufio.NewReader(file)
	if begins(text, "\x1f\x8b") {
		unzipped, err := gzip.NewReader(text)
		if err != nil {
			return nil, err
		}
		text = bufio.NewReader(unzipped)
	}
	switch {
	case begins(text, "\xff\xfe") || begins(text, "\xfe\xff"):
		return nil, errors.New("the text is UTF-16; save it as UTF-8")
	case begins(text, "\x28\xb5\x2f\xfd"):
		return nil, errors.New("the file is compressed with Zstandard; a backup is for `homeport restore`")
	case begins(text, byteOrder):
		_, err := text.Discard(len(byteOrder))
		return text, err
	}
	return text, nil
}

func begins(text *bufio.Reader, with string) bool {
	start, _ := text.Peek(len(with)) // The next read meets the same error.
	return bytes.Equal(start, []byte(with))
}

// ReadText returns all the Text of a file.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := Text(bytes.NewReader(content))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return io.ReadAll(text)
}

// ReadJSON is ReadText for a file that must be one JSON value. If it is not, the error names the line.
func ReadJSON(path string) ([]byte, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, fmt.Errorf("%s is empty", path)
	}
	if bad, found := errors.AsType[*jsontext.SyntacticError](json.Unmarshal(text, new(jsontext.Value))); found {
		line := 1 + bytes.Count(text[:min(bad.ByteOffset, int64(len(text)))], []byte("\n"))
		return nil, fmt.Errorf("%s:%d: %w", path, line, bad)
	}
	return text, nil
}
