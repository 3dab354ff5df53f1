package cli

import "prearm/api"

func (s session) showPreview(c api.Contract) error {
	p, err := s.PreviewContract(s.ctx, c)
	if err != nil {
		return err
	}
	return s.show(p, func(t table) {
		if len(p.Terms)+len(p.Periods) == 0 {
			t.line("Nothing would change.")
		}
		for _, term := range p.Terms {
			t.line("%s", term)
		}
		for _, period := range p.Periods {
			printPeriodChange(t, period)
		}
		for _, w := range p.Warnings {
			t.line("%s: %s", w.Severity, w.Message)
		}
	})
}

func printPeriodChange(t table, period api.PeriodChange) {
	if period.From.IsZero() {
		t.line("The standing contract:")
	} else {
		t.line("From %s to %s:", when(period.From), when(period.To))
	}
	t.row("REGION", "PRODUCT", "BEFORE MW", "AFTER", "ON OFFER NOW")
	for _, r := range period.Regions {
		offered := "?"
		if r.Offered != nil {
			offered = megawatts(*r.Offered)
		}
		if r.ProductBefore != "" && r.ProductBefore != r.Product {
			r.Product += ", was " + r.ProductBefore
		}
		t.row(r.Region, r.Product, megawatts(r.Before), megawatts(r.After), offered)
	}
}
