package fixsession

import (
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
)

const (
	logon   = "> " + fixtest.Logon
	possDup = " 43=Y 122=20000101-00:00:00 "
)

func formatLogon(header string) string { return strings.Replace(logon, "35=A", "35=A "+header, 1) }

// expectNextTarget returns the steps that check the acceptor's next incoming sequence number.
func expectNextTarget(sequence int) string {
	return fmt.Sprintf("; > 35=1 34=%d 112=probe; < 35=0 112=probe", sequence)
}

// The numbers in this file are those of the FIX 4.4 session-level test cases.
func TestMessagesAfterLogon(t *testing.T) {
	for name, script := range map[string]string{
		"2b gap":                     "> 35=D 34=4 11=B; < 35=2 7=2 16=0; > 35=D 34=5 11=C; > 35=D" + possDup + "11=A; < 11=A; > 35=0; < 11=B; < 11=C" + expectNextTarget(6),
		"2b second gap":              "> 35=0 34=3; < 35=2 7=2; > 35=0 34=5; > 35=0 34=2; > 35=0 34=6; < 35=2 7=4",
		"2b largest number":          "> 35=0 34=2147483647; < 35=2 7=2" + expectNextTarget(2),
		"2c too low":                 "> 35=D 34=1 11=A; < 35=5; > 35=D 11=B; EOF",
		"2c zero":                    "> 35=0 34=0; < 35=5; EOF",
		"2c negative":                "> 35=0 34=-1; < 35=5; EOF",
		"2c empty":                   "> 35=0 34=; < 35=5; EOF",
		"2c absent":                  "> 35=0 34=absent; < 35=5; EOF",
		"2c 2 modulo 2^64":           "> 35=D 34=18446744073709551618 11=A; < 35=5; EOF",
		"2e duplicate":               "> 35=D 11=A; < 11=A; > 35=D 34=2" + possDup + "11=A" + expectNextTarget(3),
		"2f late OrigSendingTime":    "> 35=D 43=Y 122=20000101-00:00:00.001 11=A; < 35=3 373=10; < 35=5; EOF",
		"2g duplicate without 122":   "> 35=D 34=1 43=Y 11=A; < 35=3 373=1 371=122" + expectNextTarget(2),
		"2k SenderCompID":            "> 35=D 49=X 11=A; < 35=3 373=9; < 35=5; EOF",
		"2k TargetCompID":            "> 35=D 56=X 11=A; < 35=3 373=9; < 35=5; EOF",
		"2n SendingTime at limits":   "> 35=0 52=19991231-23:58:00; > 35=0 52=20000101-00:02:00" + expectNextTarget(4),
		"2o SendingTime early":       "> 35=0 52=19991231-23:57:59.999; < 35=3 373=10; < 35=5; EOF",
		"2o SendingTime late":        "> 35=0 52=20000101-00:02:00.001; < 35=3 373=10; < 35=5; EOF",
		"2o SendingTime in a gap":    "> 35=0 34=3; < 35=2; > 35=D 52=00010101-00:00:00 11=A; < 35=3 373=10; < 35=5; EOF",
		"2r unsupported type":        "> 35=V 267=2 269=0 269=1; < 35=j 380=3 45=2 372=V" + expectNextTarget(3),
		"7 Reject":                   "> 35=3 45=1" + expectNextTarget(3),
		"BusinessMessageReject":      "> 35=j 45=1 372=8 380=3" + expectNextTarget(3),
		"8 session messages":         "> 35=2 7=1 16=0; < 35=4 34=1 43=Y 123=Y 36=2" + expectNextTarget(3),
		"8 mixed messages":           "> 35=D 11=A; < 11=A; > 35=D; < 35=3; > 35=1 112=X; < 35=0; > 35=2 7=1 16=2147483647; < 35=4 36=2; < 34=2 43=Y 11=A; < 35=3 34=3 43=Y; < 35=4 34=4 36=5",
		"8 one message":              "> 35=D 11=A; < 11=A; > 35=D 11=B; < 11=B; > 35=2 7=2 16=2; < 43=Y 11=A" + expectNextTarget(5),
		"10a gap fill too high":      "> 35=4 34=3 123=Y 36=9; < 35=2 7=2; > 35=0" + expectNextTarget(9),
		"10b gap fill":               "> 35=4 123=Y 36=3" + expectNextTarget(3),
		"10c duplicate gap fill":     "> 35=4 34=1" + possDup + "123=Y 36=9" + expectNextTarget(2),
		"10d gap fill too low":       "> 35=4 34=1 123=Y 36=9; < 35=5; EOF",
		"11a reset":                  "> 35=4 34=0 36=2147483647" + expectNextTarget(2147483647),
		"11b reset to same":          "> 35=4 123=N 36=2" + expectNextTarget(2),
		"11c reset to lower":         "> 35=4 36=1; < 35=3 373=5" + expectNextTarget(2),
		"13b Logout":                 "> 35=5; < 35=5; EOF",
		"13b Logout behind a gap":    "> 35=5 34=9; < 35=2 7=2 16=0; < 35=5; EOF",
		"13b gap before a Logout":    "> 35=5 34=3; < 35=2 7=2; > 35=D" + possDup + "11=A; < 11=A; < 35=1; < 35=5; EOF",
		"13b gap fill over a Logout": "> 35=5 34=4; < 35=2 7=2; > 35=D" + possDup + "11=A; < 11=A; > 35=4 123=Y 36=5; < 35=1; < 35=5; EOF",
		"13b resend after Logout":    "> 35=D 11=A; < 11=A; > 35=5; < 35=1; < 35=5; > 35=2 7=2 16=2; < 11=A; EOF",
		"15 any order":               "> 35=D 56=KIWARA 34=2 49=BROKER 55=X 11=A; < 11=A",
		"20 simultaneous resends":    "> 35=2 34=3 7=1 16=0; < 35=4 36=2; < 35=2 7=2; > 35=4 123=Y 36=3" + expectNextTarget(4),
		"21 empty group":             "> 35=D 11=A 453=0; < 11=A",
		"nested groups":              "> 35=D 453=2 448=X 802=2 523=P 523=Q 448=Y 452=1 11=A; < 11=A",
		"delimiter in a data field":  "> 35=D 11=A 354=6 355=x\x0111=B; < 11=A",
		"second logon":               logon + "; < 35=5; EOF",
		"reset while logged on":      "> 35=0; " + formatLogon("34=1") + " 141=Y; < 35=A 34=1 141=Y" + expectNextTarget(2),
		"reset without the password": "> 35=A 34=1 98=0 108=30 141=Y; < 35=5 34=2; EOF",
	} {
		t.Run(name, func(t *testing.T) {
			runWithAcceptor(t, func(_ *testing.T, h *harness) { h.logOn().RunScript(script) })
		})
	}
}

// Cases 2g, 2q, 8, 10e, 14, 17 and 18.
func TestRejectedMessageConsumesItsSequenceNumber(t *testing.T) {
	for request, expected := range map[string]string{
		"35=D 43=Y 11=A":                    "373=1 371=122",
		"35=*":                              "373=11",
		"35=":                               "373=11",
		"35=2 7=1 16=":                      "373=4 371=16",
		"35=2 7= 16=0":                      "373=4 371=7",
		"35=2 7=1":                          "373=1 371=16",
		"35=2 7=0 16=0":                     "373=5 371=7",
		"35=2 7=2 16=0":                     "373=5 371=7",
		"35=2 7=1 16=-1":                    "373=6 371=16",
		"35=2 7=1 16=2147483648":            "373=6 371=16",
		"35=4 123=Y 36=2":                   "373=5 371=36",
		"35=4 123=Y 36=":                    "373=4 371=36",
		"35=4 123=X 36=9":                   "373=6 371=123",
		"35=0 0=X":                          "373=0 371=0",
		"35=0 -1=X":                         "373=0 371=-1",
		"35=0 957=X":                        "373=0 371=957",
		"35=0 56=absent":                    "373=1 371=56",
		"35=0 52=absent":                    "373=1 371=52",
		"35=1":                              "373=1 371=112",
		"35=D":                              "373=1 371=11",
		"35=0 55=X":                         "373=2 371=55",
		"35=0 56=":                          "373=4 371=56",
		"35=0 52=today":                     "373=6 371=52",
		"35=D 97=y 11=A":                    "373=6 371=97",
		"35=D 11=A 34=2":                    "373=14 371=34",
		"35=D 11=A 10=000":                  "373=14 371=10",
		"35=D 11=A 38=1 38=9":               "373=13 371=38",
		"35=D 11=A 453=2 448=X":             "373=16 371=453",
		"35=D 11=A 453=1 452=1 448=X":       "373=15 371=452",
		"35=D 11=A 453=1 448=X 452=1 452=2": "373=13 371=452",
		"35=D 90=1 91=X 11=A":               "373=7",
		"35=D 128=X 11=A":                   "373=9 371=128",
	} {
		t.Run(request, func(t *testing.T) {
			runWithAcceptor(t, func(_ *testing.T, h *harness) {
				h.logOn().RunScript("> " + request + "; < 35=3 45=2 " + expected + expectNextTarget(3))
			})
		})
	}
}

// Cases 1c and 1e.
func TestUnauthenticatedPeerConsumesNoSequenceNumber(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		for _, step := range []string{
			formatLogon("49=X"), formatLogon("56=X"), formatLogon("49="), formatLogon("56=absent"), formatLogon("garbled"),
			"> 35=A 98=0 108=30", "> 35=A 98=0 108=30 141=Y 554=wrong", "> 35=D 11=A 554=" + testPassword,
		} {
			h.connectInitiator().RunScript(step + "; EOF")
		}
		h.logOn().RunScript("> 35=0" + expectNextTarget(3))
	})
}

// Case 1d.
func TestInvalidLogonKeepsTheIncomingSequenceNumber(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		h.closeInitiator(h.logOn())
		valid := formatLogon("34=2")
		for _, step := range []string{
			logon, valid + " 141=Y", valid + " 141=", valid + " 464=Y", valid + " 383=511", valid + " 789=0", valid + " 789=99", formatLogon("34="),
			formatLogon("52=19990101-00:00:00") + " 141=Y", strings.Replace(valid, "98=0", "98=1", 1),
			strings.Replace(valid, "=30", "=-1", 1), strings.Replace(valid, "=30", "=", 1),
			strings.Replace(valid, "=30", "=absent", 1), strings.Replace(valid, "=30", "=2147483648", 1),
		} {
			h.connectInitiator().RunScript(step + "; < 35=5; EOF")
			synctest.Wait()
			require.Equal(t, 2, h.application.nextTarget, step)
		}
	})
}

// Case 1a.
func TestLogonRecoversGapsInBothDirections(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		initiator := h.logOn()
		initiator.RunScript("> 35=D 11=A; < 11=A")
		h.closeInitiator(initiator)
		initiator = h.connectInitiator()
		initiator.RunScript(formatLogon("34=5") + " 789=2; < 35=A 34=3 789=3; < 34=2 43=Y 122=20000101-00:00:00.000 11=A; < 35=4 34=3 36=4;" +
			"> 35=4 34=3 123=Y 36=5" + expectNextTarget(6))
		h.closeInitiator(initiator)
		initiator = h.connectInitiator()
		initiator.RunScript(formatLogon("34=8") + "; < 35=A 789=; < 35=2 7=7; > 35=4 34=7 123=Y 36=8" + expectNextTarget(9))
		h.closeInitiator(initiator)
		h.connectInitiator().RunScript(logon + " 141=Y 789=1; < 35=A 34=1 789=2" + expectNextTarget(2))
	})
}

func TestLogoutFollowsTheReportsOfItsBurst(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		initiator := h.logOn()
		initiator.SendBytes(initiator.EncodeMessage("35=D 11=A") + initiator.EncodeMessage("35=D 11=B") + initiator.EncodeMessage("35=5"))
		initiator.RunScript("< 11=A; < 11=B; < 35=1; < 35=5")
	})
}

func TestRepliesReverseTheSubIDs(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		h.connectInitiator().RunScript(formatLogon("50=desk 57=venue") + "; < 35=A 57=desk 50=venue; > 35=1 112=X; < 35=0 57=desk;" +
			"> 35=D 50=anne 115=client; < 35=3 57=anne 50=venue 128=client; > 35=2 7=3 16=3; < 35=3 43=Y 57=anne")
	})
}

func TestNoMessageExceedsMaxMessageSize(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator, id := h.connectInitiator(), strings.Repeat("x", 300)
		initiator.RunScript(logon + " 383=512; < 35=A 383=16384; > 35=D 11=" + id + "; < 11=" + id + "; > 35=2 7=2 16=2")
		bodyBytes, err := strconv.Atoi(initiator.ReceiveMessage()[9])
		require.NoError(t, err)
		require.InDelta(t, 511, bodyBytes+len("8=FIX.4.4|9=000|10=000|"), 1, "Text is shortened no further than necessary")

		initiator.RunScript("> 35=D 11=" + id + id + "; < 35=5")
		h.closeInitiator(initiator)
		h.connectInitiator().RunScript(logon + " 141=Y; < 35=A; < 11=" + id + id)
	})
}

// Case 1b.
func TestDuplicateLogonLeavesTheSessionUnchanged(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		initiator := h.logOn()
		h.connectInitiator().RunScript(logon + " 141=Y; EOF")
		initiator.RunScript("> 35=1 112=X; < 35=0 34=2")
	})
}

// Cases 2d, 2m, 2t and 3.
func TestGarbledMessageIsIgnored(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		initiator := h.logOn()
		for _, replacement := range [][2]string{
			{"11=A", "11=B"}, {"11=A", "11=AAAA"}, {"11=A\x01", ""}, {"8=FIX", "8=XIF"}, {"\x019=", "\x019=-"}, {"\x0110=", "\x0110=0"},
			{"11=A", "1A=1"}, {"35=D", "53=D"}, {"354=1\x01355=2", "354=2\x01355=1"},
		} {
			valid := initiator.EncodeMessage(fmt.Sprintf("35=D 34=%d 11=A 354=1 355=2", initiator.NextSequence))
			initiator.SendBytes(strings.Replace(valid, replacement[0], replacement[1], 1))
			initiator.RunScript("> 35=D 11=valid; < 11=valid")
		}
		for _, character := range initiator.EncodeMessage("35=D 11=fragmented") {
			initiator.SendBytes(string(character))
		}
		initiator.RunScript("< 11=fragmented")
	})
}

// Case 2i.
func TestWrongBeginStringEndsTheSession(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		initiator := h.logOn()
		initiator.SendBytes(fixtest.FrameBody("FIX.4.2", "35=0\x0134=2\x0149=BROKER\x0156=KIWARA\x0152=20000101-00:00:00\x01"))
		initiator.RunScript("< 35=5; EOF")
	})
}

// Cases 4a and 6.
func TestIdleInitiatorIsProbedAndDisconnected(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator, start := h.logOn(), time.Now()
		for i, step := range []string{"< 35=0", "< 35=1", "< 35=0", "EOF"} {
			initiator.RunScript(step)
			require.Equal(t, []time.Duration{30, 36, 66, 74}[i]*time.Second, time.Since(start))
		}
	})
}

func TestHeartbeatIntervalLimits(t *testing.T) {
	for _, interval := range []string{"=0", "=2147483647"} {
		runWithAcceptor(t, func(_ *testing.T, h *harness) {
			initiator := h.connectInitiator()
			initiator.RunScript(strings.Replace(logon, "=30", interval, 1) + "; < 35=A 108" + interval)
			time.Sleep(2 * time.Minute)
			initiator.RunScript("> 35=1 112=X; < 35=0 34=2 112=X")
		})
	}
}

// Case 12. An initiator may send its Logout before it has read the acceptor's, so no Logout confirms a report.
func TestLogoutConfirmsReportsOnlyThroughItsTestRequest(t *testing.T) {
	for _, test := range []struct {
		isShutdown, isAnswered bool
		expectedSequence       int
	}{{false, false, 0}, {true, false, 0}, {false, true, 3}, {true, true, 3}} {
		runWithAcceptor(t, func(t *testing.T, h *harness) {
			initiator := h.logOn()
			initiator.RunScript("> 35=D 11=A; < 34=2 11=A")
			if test.isShutdown {
				h.shutDown()
			} else {
				initiator.SendMessage("35=5")
			}
			testRequestID := initiator.ReceiveMessage()[112]
			if test.isAnswered {
				initiator.SendMessage("35=0 112=" + testRequestID)
			}
			initiator.RunScript("< 35=5")
			if test.isShutdown {
				initiator.SendMessage("35=5")
			}
			h.closeInitiator(initiator)
			require.Equal(t, test.expectedSequence, h.application.confirmedSequence, "%+v", test)
		})
	}
}

func TestShutdownWithoutAHeartbeatConfirmsNothing(t *testing.T) {
	for _, script := range []string{"> 35=5", "EOF", "> 35=2 7=1 16=0; < 35=4; < 11=A 43=Y; < 35=4; > 35=5"} {
		runWithAcceptor(t, func(t *testing.T, h *harness) {
			initiator := h.logOn()
			initiator.RunScript("> 35=D 11=A; < 34=2 11=A")
			h.shutDown()
			initiator.RunScript("< 35=1; < 35=5;" + script)
			h.closeInitiator(initiator)
			require.Zero(t, h.application.confirmedSequence, script)
		})
	}
}

func TestDelimiterInAValueInjectsNoField(t *testing.T) {
	parsed, err := parseMessage(NewMessage(enum.MsgType_LOGOUT, Field{tag.Text, "a\x0139=2\x01b"}).Encode())
	require.NoError(t, err)
	require.Equal(t, Message{{tag.Text, "a 39=2 b"}}, parsed[3:])
}

func TestAnsweredTestRequestConfirmsEarlierReports(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator := h.logOn()
		initiator.RunScript("> 35=D 11=A; < 34=2 11=A")
		testRequestID := initiator.ReceiveMessage()[112]
		initiator.RunScript("> 35=0 112=other; > 35=D 11=B; < 34=4 11=B")
		require.Zero(t, h.application.confirmedSequence)
		initiator.SendMessage("35=0 112=" + testRequestID)
		h.closeInitiator(initiator)
		require.Equal(t, 3, h.application.confirmedSequence)
	})
}

func TestGapIsRequestedAgainAndItsQueueIsBounded(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		initiator := h.logOn()
		initiator.NextSequence++
		initiator.RunScript(strings.Repeat("> 35=0;", maxQueuedMessages+1) + "< 35=2 7=2")
		time.Sleep(resendTimeout + time.Second)
		initiator.RunScript("> 35=0; < 35=2 7=2; > 35=0 34=2" + expectNextTarget(3+maxQueuedMessages))
	})
}

func TestBodyLengthLimit(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator := h.logOn()
		body := "35=D\x0134=2\x0149=BROKER\x0156=KIWARA\x0152=20000101-00:00:00\x0111=A\x0158="
		initiator.SendBytes(fixtest.FrameBody("FIX.4.4", body+strings.Repeat("x", maxBodyBytes-len(body)-1)+"\x01"))
		initiator.RunScript("< 11=A")
		initiator.SendBytes(fmt.Sprintf("8=FIX.4.4\x019=%d\x01", maxBodyBytes+1))
		require.Equal(t, errTooLarge.Error(), initiator.ReceiveMessage()[58])
		initiator.ExpectDisconnect()
	})
}

func TestInputBeforeLogonIsBounded(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		for input, expectedDelay := range map[string]time.Duration{
			"x": 0, "8=FIX" + strings.Repeat("x", maxPrefixBytes): 0, "8=FIX.4.4\x019=99999999999999999999\x01": 0,
			"8=FIX.4.4\x019=\x01": 0, "8=FIX.4.4\x019=70\x01": logonTimeout,
		} {
			initiator, start := h.connectInitiator(), time.Now()
			initiator.SendBytes(input)
			initiator.ExpectDisconnect()
			require.Equal(t, expectedDelay, time.Since(start), "%q", input)
		}

		oldest, start := h.connectInitiator(), time.Now()
		for range maxPendingLogons {
			h.connectInitiator()
		}
		oldest.ExpectDisconnect()
		h.logOn()
		require.Zero(t, time.Since(start))
	})
}

func TestAcceptContinuesAfterAnError(t *testing.T) {
	runWithAcceptor(t, func(_ *testing.T, h *harness) {
		h.acceptErrors <- syscall.EMFILE
		h.logOn()
	})
}

func FuzzSessionSendsOnlyWellFormedMessages(f *testing.F) {
	const header = "|34=2|49=BROKER|56=KIWARA|52=NOW|"
	for _, body := range []string{"35=2" + header + "7=1|16=|", "35=4" + header + "123=Y|36=3|", "35=1" + header + "212=1|213=||112=X|"} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		replacer := strings.NewReplacer("|", delimiter, "NOW", time.Now().UTC().Format("20060102-15:04:05"))
		rounds := make(chan round, len(body)+2)
		s := newSession(new(newTestConfig(&echoApplication{nextTarget: 1}, slog.DiscardHandler)), func(next round) { rounds <- next })
		first, err := parseMessage([]byte(fixtest.FrameBody("FIX.4.4", replacer.Replace("35=A|34=1|49=BROKER|56=KIWARA|52=NOW|98=0|108=0|554="+testPassword+"|"))))
		require.NoError(t, err)
		s.handleLogon(first)
		for scanner := newFrameScanner(strings.NewReader(fixtest.FrameBody("FIX.4.4", replacer.Replace(body)))); scanner.Scan(); {
			if m, err := parseMessage(scanner.Bytes()); err == nil {
				s.handleMessage(receivedMessage{Message: m, arrivalTime: time.Now()})
			}
		}
		s.flushMessages()
		close(rounds)
		for flushed := range rounds {
			for _, encoded := range flushed.messages {
				_, err := parseMessage(encoded)
				require.NoError(t, err, "%q", encoded)
			}
		}
	})
}

func TestApplicationLearnsOfInvalidMessages(t *testing.T) {
	runWithAcceptor(t, func(t *testing.T, h *harness) {
		initiator := h.logOn()
		initiator.RunScript("> 35=D 11=A 44=; < 35=3; > 35=D 11=B; < 35=9; > 35=D 11=C 52=19990101-00:00:00; < 35=3; < 35=5")
		h.closeInitiator(initiator)
		require.Equal(t, []string{"A", "C"}, h.application.invalidIDs)
	})
}
