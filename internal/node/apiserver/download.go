package apiserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/klauspost/compress/gzip"

	"prearm/internal/core/shard"
)

// This file sends files that are written as they are downloaded.

// sendFile streams a file. A failure after the first byte breaks the connection, so
// that part of it is never taken for the whole.
func (s *Server) sendFile(name, media string, lacking []shard.ID, write func(io.Writer) error) *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(h huma.Context) {
		_, w := humago.Unwrap(h)
		w.Header().Set("Content-Type", media)
		w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", name))
		for _, id := range lacking {
			w.Header().Add("Prearm-Lacking-Shard", strconv.Itoa(int(id)))
		}
		if media == csvMedia && slices.Contains(strings.Split(strings.ReplaceAll(h.Header("Accept-Encoding"), " ", ""), ","), "gzip") {
			w.Header().Set("Content-Encoding", "gzip")
			write = gzipped(write)
		}
		out := &downloader{ctx: h.Context(), w: w}
		switch err := write(out); {
		case err == nil:
		case !out.begun:
			w.Header().Del("Content-Disposition")
			w.Header().Del("Content-Encoding")
			s.refuse(h, problem(err))
		default:
			s.cfg.Log.Warn("an export broke off", "file", name, "error", err)
			panic(http.ErrAbortHandler)
		}
	}}
}

func gzipped(write func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		pieces := bufio.NewWriterSize(w, downloadPiece)
		zip, _ := gzip.NewWriterLevel(pieces, gzip.BestSpeed) // which is a level
		if err := write(zip); err != nil {
			return err
		}
		return errors.Join(zip.Close(), pieces.Flush())
	}
}

// A downloader fails a write that stalls for a minute, so that a stalled client cannot keep its place in a gate.
// It also fails once its request has been cancelled.
type downloader struct {
	ctx   context.Context
	w     http.ResponseWriter
	begun bool
}

// downloadPiece is how much a client must take in that minute.
const downloadPiece = 64 << 10

func (d *downloader) Write(p []byte) (written int, _ error) {
	for piece := range slices.Chunk(p, downloadPiece) {
		if err := d.ctx.Err(); errors.Is(err, context.Canceled) {
			return written, err
		}
		d.begun = true
		_ = http.NewResponseController(d.w).SetWriteDeadline(time.Now().Add(time.Minute)) // where there are deadlines
		n, err := d.w.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
