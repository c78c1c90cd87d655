package flow
import ("testing";"fmt";"sync";"time";"os";"kiwara.example/kiwara/internal/protocol")
func TestTune(t *testing.T) {
 if os.Getenv("TUNE")=="" {t.Skip()}
 for _, load := range []float64{2,10} { for _, preset := range []protocol.Preset{protocol.PresetSingleSite, protocol.PresetLowLatency} {
  var wg sync.WaitGroup; var mu sync.Mutex
  var rate, fail, cf float64; var p99, del, rec time.Duration; var rf int
  const n=8
  for seed := range uint64(n) { wg.Go(func(){
   m := &referenceModel{hot: newSenderGroup(1, 32, 0.3*referenceRate), makers: newSenderGroup(8, 8, 0.42*referenceRate), small: newSenderGroup(3200, 1, 0.28*referenceRate)}
   m.small.isSkewed = true
   m.model = newModel(t, seed, preset, referenceCapacity, m.hot, m.makers, m.small)
   m.run(2*time.Second, baseLoad)
   r := m.run(12*time.Second, load)
   f,c,p := m.small.getFailedShare(), m.getFailedCancelShare(), m.small.computeP99()
   m.run(2*time.Second+time.Duration(load/10)*time.Second, baseLoad); m.run(time.Second, baseLoad)
   mu.Lock(); defer mu.Unlock()
   rate += r.operationRate/n; fail += f/n; cf += c/n; p99=max(p99,p); del=max(del,r.maxDelay); rec=max(rec,m.small.computeP99()); rf += m.small.failedCount+m.hot.failedCount+m.makers.failedCount
  })}
  wg.Wait()
  fmt.Printf("%.0fk f%.2f c%.1f p%d d%d r%d/%d | ", rate/1e3, fail*100, cf*100, p99.Milliseconds(), del.Milliseconds(), rec.Milliseconds(), rf)
 }}
 fmt.Println(os.Getenv("FV"))
}
