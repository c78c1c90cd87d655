package flow

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

func init() {
	for _, kv := range strings.Fields(os.Getenv("FV")) {
		k, s, _ := strings.Cut(kv, "=")
		v, _ := strconv.ParseFloat(s, 64)
		d := time.Duration(v * 1e6)
		switch k {
		case "mw": maxWeight = v
	case "qt": queueTarget = d
	case "dt": drainTime = d
	case "dl": drainLoad = v
	case "g0": minShareGrowth = v
	case "g1": maxShareGrowth = v
	case "erf": envelopeRateFraction = v
	case "aw": averagingWeight = v
	case "sat": saturationFactor = v
	case "mtr": minTraderRate = v
	case "avg":
			averagingTime = d
		case "idle":
			idleUtilization = v
		case "eq":
			equalFraction = v
		case "step":
			targetStep = d
		case "corr":
			correctionTime = d
		case "minf":
			minRateFactor = v
		case "tf":
			targetFraction = v
		case "bf":
			baseFraction = v
		case "wb":
			windowBase = v
		case "exc":
			maxExcessDelay = d
		case "burst":
			burstTime = d
		default:
			panic(k)
		}
	}
}

func (c *Controller[Item]) Debug() string {
	w, g := &c.window, c.GetGrant()
	return fmt.Sprintf("rate %.0f load %.0f q %d base %d max %.0f unsettled %d queued %d/%d share %.0f bundle %d", w.rate, w.load.Rate, w.load.WorkDelay.Milliseconds(), w.baseDelay.Milliseconds(), w.maxRate, w.unsettledUnits, c.queue.units, len(c.queue.traders), g.Share, g.BundlePeriod.Milliseconds())
}
