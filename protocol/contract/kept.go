package contract

import (
	"fmt"
	"strings"
)

// Kept returns the price of a sale that takes the place of one at p, and gives no price of its own. A price is for each
// megawatt, so it outlasts a change of size. The error says that to keep it would be a guess, and to drop it a loss.
func (p Price) Kept(was, next Sale) (Price, error) {
	switch {
	case p == "" || p == NoPrice || next == was:
		return p, nil
	case was.Share == 0 || next.Share == 0:
		return "", nil
	case next.Product != was.Product:
		return "", fmt.Errorf("its price of %s is for %v, and would be lost: give the price of %v, or the price %s", p, was.Product, next.Product, NoPrice)
	}
	if lots, err := p.Lots(was.Share); err == nil && !strings.Contains(string(PriceOf(lots...)), "+") {
		return PriceOf(lots...), nil
	}
	return "", fmt.Errorf("it was sold as %s, and nothing says what %g MW would earn: give its price, or the price %s", p, next.Share.MW(), NoPrice)
}

// CheckKept says which of the sales' prices would be lost, if another were laid over them by [ContinuousSales.With].
func (ss ContinuousSales) CheckKept(s ContinuousSale) error {
	for _, was := range ss {
		if was.Region != s.Region || was.To <= s.From || s.To <= was.From {
			continue
		}
		if _, err := s.over(was); err != nil {
			return fmt.Errorf("%s from %v: %w", s.Region, max(s.From, was.From), err)
		}
	}
	return nil
}
