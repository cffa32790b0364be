package main

import (
	"errors"
	"fmt"
	"net/url"
	"sync"
	"time"
)

// finish demands that the cluster recovers, and records everything that it holds in the end.
func finish(c *client, calls []*call) error {
	if err := rest(c); err != nil {
		return err
	}
	listed, err := c.pages(call{Region: "east", Kind: "tenants"}, "/v1/tenants")
	if err != nil {
		return err
	}
	ours := map[string]bool{}
	for _, k := range calls {
		ours[k.Tenant] = true
	}
	var tenants []string
	for _, t := range listed {
		if ours[t.Tenant] {
			tenants = append(tenants, t.Tenant)
		}
	}
	err = each(tenants, func(region, tenant string) error {
		id := fmt.Sprint(tenant, "-last-", region, "-", c.began.Unix())
		w := &write{ID: id, Ops: []op{{region, document(id, region)}}, Both: true}
		_, err := insist(func() *call { return c.write(region, tenant, w) })
		return err
	})
	if err := errors.Join(err, rest(c)); err != nil {
		return err
	}
	err = each(tenants, func(region, tenant string) error {
		_, err := insist(func() *call { return c.read(call{Region: region, Tenant: tenant, Final: true}) })
		return err
	})
	lists := [][2]string{{"tenants", "/v1/tenants"}, {"ledger", "/v1/stranded"}, {"takeovers", "/v1/takeovers"}, {"audit", "/v1/audit"}, {"operations", "/v1/operations"}, {"losses", "/v1/losses"}}
	for _, kind := range lists {
		err = errors.Join(err, each(kind[1:], func(region, path string) error {
			_, err := c.pages(call{Region: region, Kind: kind[0], Final: true}, path)
			return err
		}))
	}
	singles := [][2]string{{"digest", "/v1/digest"}, {"status", "/v1/status"}, {"largest", probeTenant + "/records/largest"}}
	err = errors.Join(err, each(singles, func(region string, kind [2]string) error {
		_, err := insist(func() *call { return c.send(call{Region: region, Kind: kind[0], Final: true}, "GET", kind[1], "") })
		return err
	}))
	return errors.Join(err, readLogs(c, calls), presentMarks(c, calls))
}

// readLogs reads every log, and then presents the token of each acknowledged write that is not in force there.
func readLogs(c *client, calls []*call) error {
	logs, err := c.pages(call{Region: "east", Kind: "logs"}, "/v1/logs")
	if err != nil {
		return err
	}
	var inForce sync.Map
	err = each(logs, func(region string, log answer) error {
		entries, err := c.pages(call{Region: region, Kind: "log", Subject: log.Name, Final: true}, "/v1/logs/"+log.Name)
		for _, e := range entries {
			if e.Kind == "write" && !e.Stranded {
				inForce.Store(placeOf(e), true)
			}
		}
		return err
	})
	var undone []*call
	for _, k := range calls {
		if k.Kind == "write" && k.ok() {
			a := k.answer()
			if _, found := inForce.Load(place{k.Write.ID, a.Epoch, a.Seq}); !found {
				undone = append(undone, k)
			}
		}
	}
	return errors.Join(err, each(undone, func(region string, k *call) error {
		c.read(call{Region: region, Tenant: k.Tenant, Subject: keys[0], After: k.Token, Final: true})
		return nil
	}))
}

// presentMarks asks for what follows every mark that a log's reader was given.
func presentMarks(c *client, calls []*call) error {
	var marks []call
	seen := map[string]bool{}
	for _, k := range calls {
		if k.Kind != "log" || k.Final {
			continue
		}
		if a := k.answer(); len(a.Items) > 0 && !seen[a.Mark] {
			seen[a.Mark] = true
			marks = append(marks, call{Kind: "mark", Subject: k.Subject, Mark: a.Mark, Offset: a.Items[len(a.Items)-1].Offset, Final: true})
		}
	}
	return each(marks, func(region string, k call) error {
		k.Region = region
		c.send(k, "GET", "/v1/logs/"+k.Subject+"?limit=1&mark="+url.QueryEscape(k.Mark), "")
		return nil
	})
}

// rest waits until both regions have served, with nothing left to send, for two seconds on end.
func rest(c *client) error {
	calm := 0
	for deadline := time.Now().Add(3 * time.Minute); calm < 20; time.Sleep(100 * time.Millisecond) {
		k := c.send(call{Region: regions[calm%2], Kind: "status"}, "GET", "/v1/status", "")
		if s := k.answer(); s.State == "serving" && s.Deposed == "" && s.Link.Up && s.Link.Backlog == 0 && s.Link.Lag < 1 {
			calm++
		} else if calm = 0; time.Now().After(deadline) {
			return fmt.Errorf("the cluster did not recover: %v", k)
		}
	}
	return nil
}

// each does something with every item in both regions, a few at a time, and returns an error if any fails.
func each[T any](items []T, do func(region string, item T) error) error {
	const workers = 16
	var all sync.WaitGroup
	errs := make([]error, workers)
	for w := range workers {
		all.Go(func() {
			for i := w; i < 2*len(items) && errs[w] == nil; i += workers {
				errs[w] = do(regions[i%2], items[i/2])
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}
