package apiserver

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"prearm/api"
)

// While the library checks a body, each value takes hundreds of bytes, and each fault a copy of the names above it.
const (
	// maxValues bounds those of one body, and of all that a node has in hand. A body with up to fewValues never waits.
	maxValues, fewValues = 1 << 20, 1 << 12
	maxFieldName         = 128
	bodyTimeout          = time.Minute
)

// valuesIn returns a bound on a body's values. Each but the first follows one of three signs.
func valuesIn(body []byte) int64 {
	return int64(bytes.Count(body, []byte(",")) + bytes.Count(body, []byte("{")) + bytes.Count(body, []byte("[")))
}

// withinMemory reads a request's body, and has it wait until the node has room for its values.
func (s *Server) withinMemory(h huma.Context, next func(huma.Context)) {
	request, _ := humago.Unwrap(h)
	_ = h.SetReadDeadline(time.Now().Add(bodyTimeout)) // where there are deadlines
	body, _ := io.ReadAll(io.LimitReader(request.Body, maxBody))
	// The library meets any error again, and the rest of a body that is too long.
	request.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(body), request.Body), request.Body}
	switch values := valuesIn(body); {
	case len(body) == maxBody || values <= fewValues:
	case values > maxValues:
		s.refuse(h, huma.NewError(http.StatusRequestEntityTooLarge, fmt.Sprintf("the body has over %d values: send it in parts", maxValues)))
		return
	default:
		if err := s.values.Acquire(h.Context(), values); err != nil {
			s.refuse(h, huma.Error503ServiceUnavailable("this node is busy with other large requests"))
			return
		}
		defer s.values.Release(values)
	}
	next(h)
}

// unmarshalBounded refuses a name that is too long, when the library reads a body in order to check it.
func unmarshalBounded(body []byte, into any) error {
	err := json.Unmarshal(body, into)
	if parsed, ok := into.(*any); ok && err == nil && hasLongName(*parsed) {
		return fmt.Errorf("a field's name has over %d bytes", maxFieldName)
	}
	return err
}

func hasLongName(value any) bool {
	switch v := value.(type) {
	case []any:
		return slices.ContainsFunc(v, hasLongName)
	case map[string]any:
		for name, inner := range v {
			if len(name) > maxFieldName || hasLongName(inner) {
				return true
			}
		}
	}
	return false
}

// briefFaults keeps a refusal's first faults. The library would repeat, with each, all of the object that it lies in.
func briefFaults(_ huma.Context, _ string, answer any) (any, error) {
	refusal, ok := answer.(*huma.ErrorModel)
	if !ok || len(refusal.Errors) == 0 {
		return answer, nil
	}
	brief := *refusal
	brief.Errors = each(refusal.Errors[:min(len(refusal.Errors), api.MaxFaults)], func(fault *huma.ErrorDetail) *huma.ErrorDetail {
		return &huma.ErrorDetail{Location: fault.Location, Message: fault.Message}
	})
	return &brief, nil
}
