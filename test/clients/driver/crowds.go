package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// count returns the number that an order has as its value.
func (o order) count() int {
	n, _ := strconv.Atoi(string(o.Value))
	return n
}

// together makes n calls at once, and returns their errors.
func together(n int, call func(i int) error) error {
	failures := make([]error, n)
	var each sync.WaitGroup
	for i := range n {
		each.Go(func() { failures[i] = call(i) })
	}
	each.Wait()
	return errors.Join(failures...)
}

func (d *driver) crowd(ctx context.Context, o order) error {
	return together(o.count(), func(int) error {
		_, err := d.Add(ctx, o.Tenant, o.Key, &pb.Add{Path: "/n", By: 1})
		return err
	})
}

// getWithin reads a record, and cancels the call after a while.
func (d *driver) getWithin(ctx context.Context, patience time.Duration, tenant, key string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(patience, cancel).Stop()
	read, err := d.Get(ctx, tenant, key)
	return string(read.GetValue()), err
}

func (d *driver) hurry(ctx context.Context, o order) error {
	for {
		if _, err := d.getWithin(ctx, 500*time.Millisecond, o.Tenant, o.Key); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (d *driver) cancel(ctx context.Context, o order) error {
	return together(o.count(), func(caller int) error {
		key := strconv.Itoa(caller)
		for range 200 {
			if value, err := d.getWithin(ctx, rand.N(10*time.Millisecond), o.Tenant, key); err == nil && value != key {
				return fmt.Errorf("a get of %s gave %s", key, value)
			}
		}
		return nil
	})
}

func (d *driver) linger(o order) {
	ctx := context.Background()
	d.lingering = make(chan error, 1)
	go func() {
		d.lingering <- together(o.count(), func(int) error {
			_, err := d.Put(ctx, o.Tenant, o.Key, []byte("1"), client.Both(), client.IdempotencyKey(o.IdempotencyKey))
			return err
		})
	}()
	quiet := "quiet"
	for range o.count() {
		go func() {
			for _, err := range d.Follow(ctx, &pb.ChangesRequest{Tenant: &quiet}) {
				if err != nil {
					return
				}
			}
		}()
	}
	time.Sleep(time.Second)
}
