-- The tables of the tenants that one region owns. Both regions have both schemas: each writes its
-- own and subscribes to the other's, so no change can loop.
CREATE SCHEMA {owner};

CREATE TABLE {owner}.tenants (
    tenant text COLLATE "C" PRIMARY KEY,
    epoch  bigint NOT NULL,
    seq    bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 50);

-- A record's ETag is the seq that wrote it. The free space lets an update leave the index alone.
CREATE TABLE {owner}.records (
    tenant text COLLATE "C",
    key    text COLLATE "C",
    seq    bigint NOT NULL,
    value  text NOT NULL,
    PRIMARY KEY (tenant, key)
) WITH (fillfactor = 85);

-- The outbox also remembers idempotency keys. An empty document is a delete.
CREATE TABLE {owner}.outbox (
    tenant          text COLLATE "C",
    idempotency_key text COLLATE "C",
    epoch           bigint NOT NULL,
    seq             bigint NOT NULL,
    keys            text[] NOT NULL,
    documents       text[] NOT NULL,
    PRIMARY KEY (tenant, idempotency_key)
);

-- A whole write in one round trip. It returns the write's seq, or NULL if its condition failed.
-- The condition is on the first key: NULL for none, 0 for absent, or else the ETag.
CREATE FUNCTION {owner}.write(_tenant text, _epoch bigint, _key text, _keys text[], _documents text[], _condition bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    _seq bigint;
BEGIN
    UPDATE {owner}.tenants SET seq = seq + 1 WHERE tenant = _tenant AND epoch = _epoch RETURNING seq INTO STRICT _seq;
    IF _condition IS NOT NULL THEN
        IF _condition <> coalesce((SELECT seq FROM {owner}.records WHERE tenant = _tenant AND key = _keys[1]), 0) THEN
            _seq := NULL;
        END IF;
    END IF;
    IF _seq IS NOT NULL THEN
        INSERT INTO {owner}.outbox VALUES (_tenant, _key, _epoch, _seq, _keys, _documents) ON CONFLICT DO NOTHING;
    END IF;
    IF _seq IS NULL OR NOT FOUND THEN
        UPDATE {owner}.tenants SET seq = seq - 1 WHERE tenant = _tenant;
        RETURN (SELECT seq FROM {owner}.outbox WHERE tenant = _tenant AND idempotency_key = _key);
    END IF;
    FOR i IN 1 .. cardinality(_keys) LOOP
        IF _documents[i] = '' THEN
            DELETE FROM {owner}.records WHERE tenant = _tenant AND key = _keys[i];
        ELSE
            INSERT INTO {owner}.records VALUES (_tenant, _keys[i], _seq, _documents[i])
            ON CONFLICT (tenant, key) DO UPDATE SET seq = excluded.seq, value = excluded.value;
        END IF;
    END LOOP;
    RETURN _seq;
END $$;
