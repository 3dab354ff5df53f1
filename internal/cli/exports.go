package cli

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"prearm/api"
	"prearm/api/client"
)

// copyFromExports copies one file of an expired statement from the export that
// holds it. The cluster's checksum shows that these are the bytes that were closed.
func (s session) copyFromExports(folder string, statement api.Statement, file client.File, w io.Writer) error {
	retention, err := s.Retention(s.ctx)
	if err != nil {
		return err
	}
	// A cluster that has yet to commit its upgrade gives no name.
	member := cmp.Or(statement.Name, fmt.Sprintf("event-%d-revision-%d", statement.Event, statement.Revision)) + "-" + string(file)
	for _, x := range slices.Backward(retention.Exports) {
		err := copyFromExport(filepath.Join(folder, exportName(x.Before, x.SHA256)), x.SHA256, member, w)
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("%s lacks an export with %s, or that revision was never closed: see prearm retention show", folder, member)
}

func copyFromExport(path, wantSum, member string, w io.Writer) error {
	export, err := zip.OpenReader(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer export.Close()
	content, err := export.Open(member)
	if err != nil {
		return err
	}
	defer content.Close()
	sum, err := checksum(path)
	if err != nil {
		return err
	}
	if sum != wantSum {
		return fmt.Errorf("%s has been changed since it was exported: use another copy", path)
	}
	_, err = io.Copy(w, content)
	return err
}
