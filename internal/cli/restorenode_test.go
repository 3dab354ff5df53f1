package cli

import (
	"os"
	"testing"

	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/command"
)

func (o operator) redeemsTicket(ticket, data string) {
	o.types("restore-node first.backup --ticket "+ticket+" --data "+data, command.ExitFailed, "for a later backup")
	o.types("restore-node other.backup --ticket "+ticket+" --data "+data, command.ExitFailed, "for another backup")
	o.types("restore-node prearm.backup --ticket "+ticket+" --data .", command.ExitFailed, "is not empty")
	o.types("restore-node prearm.backup --ticket "+ticket+" --data "+data, command.ExitOK)
	if _, err := os.Stat(ticket); err == nil {
		o.Error("the ticket was left on the node")
	}
}

func TestEachNodeRestoresItsOwnPartOfAChainOfBackups(t *testing.T) {
	o := newOperator(t)
	o.writesDevices("homes.csv", "name,region,kind,rating_w\nstays,north,battery,5000\nleft,north,battery,5000\n")
	o.types("device enroll homes.csv --out keys", command.ExitOK)
	o.types("backup first.backup", command.ExitOK)
	o.types("token create second", command.ExitOK)
	o.types("backup prearm.backup --since first.backup", command.ExitOK, "back to the last full one")
	o.types("token create third", command.ExitOK)
	o.types("backup prearm.backup --since prearm.backup", command.ExitOK)
	o.types("backup other.backup --since homes.csv", command.ExitFailed, "damaged")
	o.types("backup other.backup", command.ExitOK)
	o.types("device revoke left --authority "+bootstrap.AuthorityPath("."), command.ExitOK)
	o.types("audit copy audit.jsonl", command.ExitOK)

	o.ok(os.Mkdir("away", 0o700))
	o.ok(os.Rename("first.backup", "away/first.backup"))
	o.types("restore prearm.backup --out restored --authority "+bootstrap.AuthorityPath("."), command.ExitFailed, "needs the earlier one")
	o.ok(os.Rename("away/first.backup", "first.backup"))

	o.goesBack(" --tickets --audit audit.jsonl")
	o.types("device list", command.ExitOK, "stays north new", "left north revoked")
	o.types("audit copy restored.jsonl", command.ExitOK) // which checks that no entry is missing
	o.types("audit", command.ExitOK, "enrolled 2 devices", `"second"`, `"third"`)
}
