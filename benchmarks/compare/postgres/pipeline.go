package postgres

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// sendGap is the least time between two batches on a connection, as in Homeport's client.
	sendGap     = time.Millisecond
	mostInBatch = 512
)

// statement is one query and what to do with its rows, which are in text form.
type statement struct {
	sql  string
	args []any
	rows func([][][]byte)
	call *client.Call // told of a failure
}

// pipeline is a connection that sends all its waiting statements in one packet.
type pipeline struct {
	conn     *pgx.Conn
	queue    chan statement
	prepared map[string]*pgconn.StatementDescription
	// grouped makes each batch one transaction, and not each statement.
	grouped bool
}

func (p *pipeline) enqueue(s statement) {
	select {
	case p.queue <- s:
	default:
		s.call.Done(client.Result{Err: pb.Errorf(pb.Code_CODE_OVERLOADED, "the connection's queue is full")})
	}
}

func (p *pipeline) serve(ctx context.Context) {
	defer p.conn.Close(context.Background())
	for last := time.Now(); ; {
		var batch []statement
		select {
		case <-ctx.Done():
			return
		case s := <-p.queue:
			batch = append(batch, s)
		}
		time.Sleep(sendGap - time.Since(last))
		for last = time.Now(); len(batch) < mostInBatch && len(p.queue) > 0; {
			batch = append(batch, <-p.queue)
		}
		done, err := p.exchange(batch)
		for _, s := range batch[done:] {
			s.call.Done(client.Result{Err: pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "%v", err)})
		}
	}
}

// exchange runs a batch, and returns how many of its statements were answered. A statement is
// answered only once its transaction has committed.
func (p *pipeline) exchange(batch []statement) (done int, err error) {
	ctx := context.Background()
	for _, s := range batch {
		if p.prepared[s.sql] == nil {
			if p.prepared[s.sql], err = p.conn.Prepare(ctx, s.sql, s.sql); err != nil {
				return 0, err
			}
		}
	}
	pipe := p.conn.PgConn().StartPipeline(ctx)
	defer func() { err = errors.Join(err, pipe.Close()) }()
	var query pgx.ExtendedQueryBuilder
	for i, s := range batch {
		if err := query.Build(p.conn.TypeMap(), p.prepared[s.sql], s.args); err != nil {
			return 0, err
		}
		pipe.SendQueryPrepared(p.prepared[s.sql].Name, query.ParamValues, query.ParamFormats, nil)
		if !p.grouped || i == len(batch)-1 {
			pipe.SendPipelineSync()
		}
	}
	if err := pipe.Flush(); err != nil {
		return 0, err
	}
	var uncommitted []*pgconn.Result
	for done < len(batch) {
		switch result, err := pipe.GetResults(); result := result.(type) {
		case *pgconn.ResultReader:
			uncommitted = append(uncommitted, result.Read())
			if uncommitted[len(uncommitted)-1].Err != nil {
				return done, uncommitted[len(uncommitted)-1].Err
			}
		case *pgconn.PipelineSync:
			for _, result := range uncommitted {
				batch[done].rows(result.Rows)
				done++
			}
			uncommitted = uncommitted[:0]
		default:
			return done, err
		}
	}
	return done, nil
}
