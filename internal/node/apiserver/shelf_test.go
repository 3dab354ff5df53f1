package apiserver_test

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
)

func TestAnOldStatementIsReadRevisedAndClosedFromTheDiskAndAfterARestore(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		const events = 140
		w.skipTo(time.Now().Add(2 * day))
		homes := w.armedFleet()
		first := w.settledDip(homes, 1)
		records := must(w.file(1, client.RecordsCSV))
		w.importDips(first.Add(-day), slices.Repeat([]float64{49.6}, events-1)...)
		for event := uint64(2); event <= events; event++ {
			must(w.Settle(w.ctx, event))
			time.Sleep(200 * time.Millisecond)
		}
		w.live(homes, 10*time.Second)

		w.checkIn(homes[0], homes[0].report(1, first))
		if s := must(w.Settle(w.ctx, 1)); s.Revision != 2 || s.Missing != 0 {
			w.Errorf("after a late report, the statement is %+v", s)
		}
		w.live(homes, 10*time.Second)
		must(w.CloseStatement(w.ctx, 1, 2))
		w.live(homes, 10*time.Second)
		var backup bytes.Buffer
		w.ok(w.authority.Backup(w.ctx, &backup))

		w.stop(5)
		shelved, history := 0, must(archive.Open(w.bench.Disk, nodedir.DataPath(folder, "n5")+"/archive", func(error) {}))
		w.ok(history.Shelf(topology.Fleet).Scan(1<<62, 1<<63-1, 1<<63, func(uint64, []byte) error { shelved++; return nil }))
		if w.ok(history.Close()); shelved != events-64+2 {
			w.Errorf("statements were shelved %d times", shelved)
		}
		w.start(5)
		w.restore(backup.Bytes())

		listed := must(w.Events(w.ctx))
		if len(listed) != events || slices.ContainsFunc(listed, func(e api.Event) bool { return e.Statement == nil || e.Statement.Event != e.ID }) {
			w.Errorf("the events are %+v", listed)
		}
		if newest := must(w.ListEvents(w.ctx, client.EventFilter{Newest: 2, Bare: true})); len(newest) != 2 || newest[0].State != "provisional" || newest[1].State != "closed" || newest[1].Statement != nil {
			w.Errorf("the newest are %+v", newest)
		}
		if during := must(w.EventsDuring(w.ctx, listed[1].End, listed[events-2].Start)); len(during) != events-2 || during[0].ID != listed[1].ID {
			w.Errorf("from the second to the last but one come %+v", during)
		}
		_, page := w.request(http.MethodGet, "/v1/events?bare=true&before="+listed[3].Start.UTC().Format(time.RFC3339Nano), w.profile.Token, nil)
		if strings.Count(string(page), `"id"`) != 3 {
			w.Errorf("before the fourth come %s", page)
		}
		if again := must(w.file(1, client.RecordsCSV)); again != records || !must(w.Statements(w.ctx, 1))[1].Closed {
			w.Errorf("the first revision has become\n%s", again)
		}
	})
}
