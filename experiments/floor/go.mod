module prearm/experiments/floor

go 1.26.8

require prearm v0.0.0

require golang.org/x/sys v0.50.0 // indirect

replace prearm => ../..
