package ocpp

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"prearm/internal/sys/durable"
)

// cards decides who may charge. With no list it keeps to the first card that it is shown, so that the owner
// charges as before, and a stranger does not.
type cards struct {
	any bool
	// file has that first card.
	file   string
	saving sync.WaitGroup

	mu       sync.Mutex
	accepted []string
	trouble  string
}

func (c *cards) load(config Config) error {
	c.any, c.accepted, c.file = config.AnyCard, config.Cards, config.FirstCardFile
	if c.any && len(c.accepted) > 0 {
		return errors.New("give cards or any_card, not both")
	}
	if c.any || len(c.accepted) > 0 {
		return nil
	}
	switch first, err := os.ReadFile(c.file); {
	case err == nil:
		c.accepted = []string{string(first)}
	case !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w; list the owner's cards under cards", err)
	}
	return nil
}

// judge returns OCPP's answer to a card.
func (c *cards) judge(card string) object {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.any && len(c.accepted) == 0 {
		c.accepted = []string{card}
		c.saving.Go(func() { c.save(card) }) // a disk that hangs must not hold up the charger's messages
	}
	if c.any || slices.ContainsFunc(c.accepted, func(known string) bool { return strings.EqualFold(known, card) }) {
		return object{"status": "Accepted"}
	}
	c.trouble = fmt.Sprintf("the card %.20q was refused: if it is yours, list all of your cards in ev_charger.cards", card)
	return object{"status": "Invalid"}
}

func (c *cards) save(card string) {
	if c.file == "" {
		return
	}
	if err := durable.Replace(durable.OS, c.file, []byte(card)); err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.trouble = fmt.Sprintf("your card will be forgotten at a restart, so list it in ev_charger.cards: %v", err)
	}
}

// note returns what the owner should know, if anything.
func (c *cards) note() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trouble
}
