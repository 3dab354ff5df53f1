package shard

// Accounts returns the shard's loans, the repaid ones too.
func (s *Shard) Accounts() []Loan { return s.loans.accounts }
