package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A history file has one JSON object a line, {"call": ...}, {"fault": ...} or {"expiry": ...}, in any order, so
// that the files of a recorder and of whoever made the faults can simply be concatenated. Times
// are nanoseconds. Requests and responses are the public messages in protobuf's JSON form.
type fileLine struct {
	Call   *fileCall `json:"call,omitempty"`
	Fault  *Fault    `json:"fault,omitempty"`
	Expiry *Expiry   `json:"expiry,omitempty"`
}

type fileCall struct {
	Start    time.Duration   `json:"start"`
	End      time.Duration   `json:"end"`
	Region   string          `json:"region"`
	Node     string          `json:"node,omitempty"`
	Final    bool            `json:"final,omitempty"`
	Request  json.RawMessage `json:"request"`
	Response json.RawMessage `json:"response,omitempty"`
}

// Write writes the history as JSON lines.
func (h *History) Write(w io.Writer) error {
	buffered := bufio.NewWriter(w)
	encoder := json.NewEncoder(buffered)
	for _, fault := range h.Faults {
		if err := encoder.Encode(fileLine{Fault: fault}); err != nil {
			return err
		}
	}
	for _, expiry := range h.Expiries {
		if err := encoder.Encode(fileLine{Expiry: expiry}); err != nil {
			return err
		}
	}
	for _, call := range h.Calls {
		encoded, err := encodeCall(call)
		if err != nil {
			return err
		}
		if err := encoder.Encode(fileLine{Call: encoded}); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// Read reads what Write wrote.
func Read(r io.Reader) (*History, error) {
	h := &History{}
	decoder := json.NewDecoder(r)
	decoder.DisallowUnknownFields()
	for number := 1; ; number++ {
		var line fileLine
		err := decoder.Decode(&line)
		if errors.Is(err, io.EOF) {
			return h, nil
		}
		if err == nil {
			err = h.add(line)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
	}
}

func (h *History) add(line fileLine) error {
	if line.Expiry != nil && line.Call == nil && line.Fault == nil {
		h.Expiries = append(h.Expiries, line.Expiry)
		return nil
	}
	if (line.Call == nil) == (line.Fault == nil) {
		return errors.New("want either a call or a fault")
	}
	if line.Fault != nil {
		h.Faults = append(h.Faults, line.Fault)
		return nil
	}
	call, err := decodeCall(line.Call)
	if err == nil {
		h.Calls = append(h.Calls, call)
	}
	return err
}

func encodeCall(c *Call) (encoded *fileCall, err error) {
	encoded = &fileCall{Start: c.Start, End: c.End, Region: c.Region.Name(), Node: c.Node, Final: c.Final}
	options := protojson.MarshalOptions{UseProtoNames: true}
	encoded.Request, err = options.Marshal(c.Request)
	if err == nil && c.Response != nil {
		encoded.Response, err = options.Marshal(c.Response)
	}
	return encoded, err
}

func decodeCall(encoded *fileCall) (c *Call, err error) {
	c = &Call{Start: encoded.Start, End: encoded.End, Node: encoded.Node, Final: encoded.Final, Request: &pb.Request{}}
	if c.Region, err = pb.ParseRegion(encoded.Region); err != nil {
		return nil, err
	}
	err = protojson.Unmarshal(encoded.Request, c.Request)
	if err == nil && encoded.Response != nil {
		c.Response = &pb.Response{}
		err = protojson.Unmarshal(encoded.Response, c.Response)
	}
	return c, err
}
