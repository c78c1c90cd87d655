# Build from the repository's root: docker build --file deploy/Dockerfile --tag kiwara .
FROM golang:1.27.3 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /kiwara ./cmd/kiwara

FROM busybox:1.37
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /kiwara /source/deploy/create-network /usr/local/bin/
RUN install -d -o 65534 -g 65534 /var/lib/kiwara
USER 65534:65534
WORKDIR /var/lib/kiwara
ENTRYPOINT ["kiwara"]
