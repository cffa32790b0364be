package postgres

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tidewell.dev/homeport/benchmarks/compare/rival"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Connections to each region.
const (
	writers = 16
	readers = 4
)

var queries = [...]string{
	rival.Create: `INSERT INTO {owner}.tenants VALUES ($1, $2)`,
	rival.Write:  `SELECT {owner}.write($1, $2, $3, $4, $5, $6)`,
	rival.Get: `SELECT t.seq, r.seq, r.value FROM {owner}.tenants t
		LEFT JOIN {owner}.records r ON r.tenant = $1 AND r.key = $2 WHERE t.tenant = $1`,
	rival.List: `SELECT t.seq, r.seq, r.value, r.key FROM {owner}.tenants t
		LEFT JOIN (SELECT * FROM {owner}.records WHERE tenant = $1 AND key >= $2 AND key < $3 ORDER BY key LIMIT $4) r ON true
		WHERE t.tenant = $1`,
	// The sum of the tenants' sequence numbers counts the writes.
	rival.Status: `SELECT (SELECT bool_and(subenabled) FROM pg_subscription),
		(SELECT coalesce(sum(seq), 0) FROM east.tenants), (SELECT coalesce(sum(seq), 0) FROM west.tenants)`,
	rival.Digest: `SELECT sum(hashtextextended(tenant || key || value, seq)), count(*)
		FROM (TABLE east.records UNION ALL TABLE west.records) r`,
}

type connection struct {
	conn     *pgx.Conn
	prepared [len(queries)][pb.West + 1]*pgconn.StatementDescription
	// grouped makes each batch one transaction, and not each statement.
	grouped bool
}

// Connect returns a target that works until the context ends. If grouped, the writes that wait for
// a connection share one transaction. That takes a single process through which all of a tenant's
// writes pass, but it is the most that a client can do for PostgreSQL.
func (c *Cluster) Connect(ctx context.Context, grouped bool) (*rival.Target, error) {
	return rival.Connect(ctx, writers, readers, func(region pb.Region, writes bool) (rival.Conn, error) {
		conn, err := pgx.Connect(ctx, c.address(region))
		return &connection{conn: conn, grouped: grouped || !writes}, err
	})
}

func (p *connection) Close() { _ = p.conn.Close(context.Background()) }

func (p *connection) Exchange(batch []rival.Statement) (done int, err error) {
	ctx := context.Background()
	for _, s := range batch {
		if p.prepared[s.Kind][s.Owner] == nil {
			sql := strings.ReplaceAll(queries[s.Kind], "{owner}", s.Owner.Name())
			p.prepared[s.Kind][s.Owner], err = p.conn.Prepare(ctx, sql, sql)
			if err != nil {
				return 0, err
			}
		}
	}
	pipe := p.conn.PgConn().StartPipeline(ctx)
	defer func() { err = errors.Join(err, pipe.Close()) }()
	var query pgx.ExtendedQueryBuilder
	for i, s := range batch {
		if err := query.Build(p.conn.TypeMap(), p.prepared[s.Kind][s.Owner], s.Args); err != nil {
			return 0, err
		}
		pipe.SendQueryPrepared(p.prepared[s.Kind][s.Owner].Name, query.ParamValues, query.ParamFormats, nil)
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
				batch[done].Rows(result.Rows)
				done++
			}
			uncommitted = uncommitted[:0]
		default:
			return done, err
		}
	}
	return done, nil
}
