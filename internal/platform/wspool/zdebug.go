package wspool

import (
	"fmt"
	"os"
	"runtime"
	"sort"
	"strings"
	"sync"
	"time"
)

var dbgMu sync.Mutex
var dbg = map[string]int{}
var X = os.Getenv("X")

func Count(k string) { dbgMu.Lock(); dbg[k]++; dbgMu.Unlock() }
func Callers(n int) string {
	pc := make([]uintptr, n)
	fr := runtime.CallersFrames(pc[:runtime.Callers(3, pc)])
	s := ""
	for {
		f, more := fr.Next()
		s += "<" + f.Function[strings.LastIndex(f.Function, ".")+1:]
		if !more {
			return s
		}
	}
}
func (p *Pool) Debug() {
	if os.Getenv("DBG") == "" || !strings.Contains(strings.Join(os.Args, " "), "--join") {
		return
	}
	go func() {
		f, _ := os.Create(fmt.Sprintf("%s/%d", os.Getenv("DBG"), os.Getpid()))
		for {
			q, b, w := 0, 0, 0
			for range 50 {
				time.Sleep(100 * time.Millisecond)
				p.mutex.Lock()
				q += p.queue.length
				w += p.workerCount
				p.mutex.Unlock()
				if p.HasBacklog() {
					b++
				}
			}
			dbgMu.Lock()
			var l []string
			for k, v := range dbg {
				l = append(l, fmt.Sprintf("%6d %s", v, k))
			}
			clear(dbg)
			dbgMu.Unlock()
			sort.Sort(sort.Reverse(sort.StringSlice(l)))
			fmt.Fprintf(f, "== %s queue %d backlog %d/50 workers %d conns %d goroutines %d\n%s\n", time.Now().Format("04:05"), q/50, b, w/50, p.ConnectionCount(), runtime.NumGoroutine(), strings.Join(l[:min(len(l), 12)], "\n"))
		}
	}()
}
