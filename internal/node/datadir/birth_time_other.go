//go:build !linux

package datadir

import "errors"

func readBirthTime(string) (birthTime, error) { return birthTime{}, errors.ErrUnsupported }
