module promises

go 1.26.8
