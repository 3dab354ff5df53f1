module prearm/experiments/notes

go 1.26.8
