// Package rpc gives types to the calls between nodes that can afford reflection.
// The rest, such as Raft's and a batch of check-ins, are written by hand with package wire.
package rpc

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/fxamacker/cbor/v2"
)

// A Method is a call whose question is a Q, and whose answer is an A.
type Method[Q, A any] struct {
	Name  string
	codec codec
}

// JSON returns a method for types that are also stored as JSON, so that they have one encoding.
func JSON[Q, A any](name string) Method[Q, A] { return Method[Q, A]{name, jsonCodec{}} }

// CBOR returns a method for types that are sent often, or by the thousand.
func CBOR[Q, A any](name string) Method[Q, A] { return Method[Q, A]{name, cborCodec{}} }

// A Callee takes a request to whoever is to answer it: a node, or a group's leader.
type Callee func(ctx context.Context, method string, request []byte) (reply []byte, err error)

// Call puts a question.
func (m Method[Q, A]) Call(ctx context.Context, callee Callee, question Q) (answer A, err error) {
	request, err := m.codec.encode(question)
	if err != nil {
		return answer, err
	}
	reply, err := callee(ctx, m.Name, request)
	if err != nil {
		return answer, err
	}
	err = m.codec.decode(reply, &answer)
	return answer, err
}

// Serve decodes a request, and encodes what respond says to it. An empty request is the zero question.
func (m Method[Q, A]) Serve(request []byte, respond func(Q) (A, error)) (reply []byte, err error) {
	var question Q
	if len(request) > 0 {
		if err := m.codec.decode(request, &question); err != nil {
			return nil, err
		}
	}
	answer, err := respond(question)
	if err != nil {
		return nil, err
	}
	return m.codec.encode(answer)
}

type codec interface {
	encode(any) ([]byte, error)
	decode([]byte, any) error
}

type jsonCodec struct{}

func (jsonCodec) encode(v any) ([]byte, error) { return json.Marshal(v) }

// decode fails at an unknown field. To drop one would quietly change what a newer node meant.
func (jsonCodec) decode(text []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(v)
}

type cborCodec struct{}

func (cborCodec) encode(v any) ([]byte, error) { return cbor.Marshal(v) }
func (cborCodec) decode(b []byte, v any) error { return cbor.Unmarshal(b, v) }
