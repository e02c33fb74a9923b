module operations

go 1.26
