package apiserver

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"prearm/api"
	"prearm/internal/core/settlement"
	"prearm/internal/node/settler"
)

// A revision from before an upgrade is never worked out again, since the rules may have changed. Its files were stored.

// checkStored says why such a revision has no files, if so.
func (s *Server) checkStored(r *settlement.Revision) error {
	if err := s.settler.CheckKept(r); err != nil {
		return err
	}
	return checkFiles(r)
}

func checkFiles(r *settlement.Revision) error {
	if r.HasFiles() {
		return nil
	}
	return fmt.Errorf("a shard %w that revision %d was made from, as after a restore or an accepted loss: make a new revision", settler.ErrLost, r.Number)
}

// stored returns a function that writes one of its files.
func (s *Server) stored(ctx context.Context, r *settlement.Revision, name string) func(io.Writer) error {
	return func(w io.Writer) error {
		if err := s.checkStored(r); err != nil {
			return err
		}
		return s.outlasting(ctx, r, name)(w)
	}
}

// outlasting is stored, whether or not the revision has been exported.
func (s *Server) outlasting(ctx context.Context, r *settlement.Revision, name string) func(io.Writer) error {
	format, hasNames := strings.CutPrefix(name, "records.")
	if !hasNames {
		return s.asStored(ctx, r, name)
	}
	return func(w io.Writer) error {
		file := piped(s.asStored(ctx, r, name))
		defer file.Close()
		return settlement.Format(format).Blank(w, file, s.settler.Forgotten(ctx))
	}
}

// piped returns a reader of what write writes. Closing it ends the writing.
func piped(write func(io.Writer) error) io.ReadCloser {
	r, w := io.Pipe()
	go func() { w.CloseWithError(write(w)) }()
	return r
}

// asStored writes a file as it was stored, with any names that have been forgotten since.
func (s *Server) asStored(ctx context.Context, r *settlement.Revision, name string) func(io.Writer) error {
	return func(w io.Writer) error {
		if err := checkFiles(r); err != nil {
			return err
		}
		file, hash := r.Stored.Files[name], sha256.New()
		plain, err := gzip.NewReader(&partReader{ctx: ctx, from: s.cfg.Fleet, left: file.Parts})
		if err == nil {
			_, err = io.Copy(io.MultiWriter(w, hash), plain)
		}
		if err == nil && hex.EncodeToString(hash.Sum(nil)) != file.SHA256 {
			err = fmt.Errorf("%s fails its checksum", fileName(r, name))
		}
		return err
	}
}

func (s *Server) storedSeries(ctx context.Context, r *settlement.Revision) (series api.Series, err error) {
	var text bytes.Buffer
	if err = s.stored(ctx, r, "series.json")(&text); err == nil {
		err = json.Unmarshal(text.Bytes(), &series)
	}
	return series, err
}

type partReader struct {
	ctx  context.Context
	from Fleet
	left []uint64
	part []byte
}

func (r *partReader) Read(p []byte) (n int, err error) {
	if len(r.part) == 0 {
		if len(r.left) == 0 {
			return 0, io.EOF
		}
		brief, cancel := context.WithTimeout(r.ctx, defaultTimeout)
		defer cancel()
		if r.part, err = r.from.Part(brief, r.left[0]); err != nil {
			return 0, err
		}
		r.left = r.left[1:]
	}
	n = copy(p, r.part)
	r.part = r.part[n:]
	return n, nil
}
