module kiwara.example/kiwara

go 1.26
